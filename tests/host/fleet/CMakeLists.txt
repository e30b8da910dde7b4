canopy_test(fleet canopy_daemon canopy_realtime)
add_dependencies(fleet_test canopy canopyd)
target_compile_definitions(fleet_test PRIVATE CANOPY_RELEASE="${PROJECT_VERSION}")
add_test(NAME fleet.alerts COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts.yml)
