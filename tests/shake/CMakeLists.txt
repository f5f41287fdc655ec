add_library(shake MODULE shake.cpp)
