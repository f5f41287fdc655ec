# Each <name>_fuzz.cpp is a libFuzzer target. Only the "fuzz" preset builds them: see scripts/fuzz.
if(NOT QUORRA_SANITIZE MATCHES "fuzzer")
  return()
endif()

add_custom_target(fuzzers)
function(quorra_fuzzer name)
  add_executable(${name}_fuzz ${name}_fuzz.cpp harness.cpp)
  target_link_libraries(${name}_fuzz PRIVATE ${ARGN} -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzz)
endfunction()

quorra_fuzzer(bundle quorra_store)
quorra_fuzzer(codes quorra_estimator)
quorra_fuzzer(etcd_reply quorra_etcd)
quorra_fuzzer(frames quorra_os)
quorra_fuzzer(handshake quorra_os)
quorra_fuzzer(http_request quorra_http)
quorra_fuzzer(messages quorra_wire)
