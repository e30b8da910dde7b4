canopy_test(acquisition canopy_device canopy_generator hwy::hwy)
target_compile_definitions(acquisition_test PRIVATE HWY_BROKEN_EMU128=0)
