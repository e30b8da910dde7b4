file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(canopy ${sources})
target_compile_definitions(canopy PRIVATE CANOPY_VERSION="${PROJECT_VERSION}")
target_link_libraries(canopy PRIVATE CLI11::CLI11 canopy_base)

# What the commands need, one line for each.
target_link_libraries(canopy PRIVATE canopy_check)
