// Credentials that are derived from the study's secret, and do not reveal it
// (docs/reference/http-api.md).
#pragma once

#include <string>
#include <string_view>

namespace quorra::api {

// The token of a viewer, who may only read.
std::string viewer_token(std::string_view secret);
// Shows whoever holds `credential` that another holder vouches for `text`, as one of that `kind`.
std::string signature(std::string_view credential, std::string_view kind, std::string_view text);

// The address of the live page, fit to print.
std::string page_link(std::string_view url, std::string_view secret);

// Takes the same time wherever the two differ.
bool same_token(std::string_view given, std::string_view expected);

}  // namespace quorra::api
