file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(sharing_bench ${sources})
target_link_libraries(sharing_bench PRIVATE canopy_device canopy_generator canopy_world)
