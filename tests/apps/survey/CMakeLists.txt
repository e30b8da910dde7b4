canopy_test(survey canopy_snapshot canopy_survey)
add_dependencies(survey_test canopy)
