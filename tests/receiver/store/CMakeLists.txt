canopy_test(store canopy_store)
add_dependencies(store_test canopy)
canopy_bad_sectors(store)
