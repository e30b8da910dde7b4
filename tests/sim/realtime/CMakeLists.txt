canopy_test(realtime canopy_realtime)
add_dependencies(realtime_test canopy canopyd)
