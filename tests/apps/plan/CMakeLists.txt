canopy_test(plan canopy_plan)
