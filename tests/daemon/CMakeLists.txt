canopy_test(daemon canopy_daemon canopy_realtime)
add_dependencies(daemon_test canopy canopyd)
