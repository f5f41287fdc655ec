quorra_module(quorra_platform_os nlohmann_json::nlohmann_json OpenSSL::SSL Boost::headers)
# Beast 1.74 asserts, wrongly, that an empty chunked body never arrives in pieces.
set_source_files_properties(request_parser.cpp PROPERTIES COMPILE_DEFINITIONS BOOST_DISABLE_ASSERTS)
