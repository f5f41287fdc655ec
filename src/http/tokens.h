// Credentials that are derived from the study's secret, and do not reveal it (docs/http-api.md).
#pragma once

#include <string>
#include <string_view>

namespace quorra {

constexpr char kInstanceHeader[] = "Quorra-Instance";

// May only read.
std::string viewer_token(std::string_view secret);
// May also write, but only at the coordinator process that serves `url` as `instance`.
std::string session_token(std::string_view secret, std::string_view url, std::string_view instance);

// The address of the live page, fit to print.
std::string page_link(std::string_view url, std::string_view secret);

// Takes the same time wherever the two differ.
bool same_token(std::string_view given, std::string_view expected);

}  // namespace quorra
