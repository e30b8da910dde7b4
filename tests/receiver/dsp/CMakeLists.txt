canopy_test(dsp canopy_dsp)
