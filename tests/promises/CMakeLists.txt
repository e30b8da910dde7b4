canopy_test(promises canopy_check)
add_dependencies(promises_test canopy)
