canopy_test(coherent canopy_coherent)
