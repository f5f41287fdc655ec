quorra_module(quorra_study_sampling quorra_estimator)

# Its loops become vector code only with these, and run where nothing traps (journal/expressions.md).
set_source_files_properties(formula.cpp PROPERTIES
                            COMPILE_OPTIONS "-O3;-fno-trapping-math;-fno-math-errno")
