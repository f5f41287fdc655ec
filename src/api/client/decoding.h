// Decodes what coordinators answer (docs/reference/http-api.md). Whatever passes has every member
// that Quorra's clients read, with the documented type and within range, so they need not test it
// again. Members that are not known here are let through, because the API may add some.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "platform/base/bytes.h"

namespace quorra::api {

// The body of a 200 to `target`, such as "/v1/runs?state=failed". Throws CorruptData.
nlohmann::json read_answer(std::string_view target, std::string_view body);

// The values of a binary map, if its header has the members of `expected`, which include "dtype"
// and "shape", and there are as many values as those two say. Throws CorruptData.
ByteView read_map(ByteView body, const nlohmann::json& expected);

// The message in the body of an error; empty if it has none.
std::string read_error(std::string_view body);

}  // namespace quorra::api
