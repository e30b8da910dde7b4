canopy_test(snapshot canopy_snapshot)
add_dependencies(snapshot_test canopy)
