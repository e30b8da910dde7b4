file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(canopy ${sources})
target_include_directories(canopy PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(canopy PRIVATE CLI11::CLI11 canopy_base)

# What the commands need, one line for each.
target_link_libraries(canopy PRIVATE canopy_check canopy_sweep canopy_hunt canopy_plan)
target_link_libraries(canopy PRIVATE canopy_capture)
target_link_libraries(canopy PRIVATE canopy_simulation canopy_realtime)
target_link_libraries(canopy PRIVATE canopy_daemon nlohmann_json::nlohmann_json)
target_link_libraries(canopy PRIVATE canopy_report)
target_link_libraries(canopy PRIVATE canopy_client canopy_snapshot)
target_link_libraries(canopy PRIVATE canopy_pool)
target_link_libraries(canopy PRIVATE canopy_venue_file)
