#include "api/service/call.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <charconv>
#include <cmath>

namespace quorra::api {
namespace {

template <class Number>
std::optional<Number> parse(std::string_view text) {
  Number value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return end == text.end() && error == std::errc() ? std::optional(value) : std::nullopt;
}

}  // namespace

void Call::run_or_fail(const Task& step) const try { step(); } catch (const http::Error& error) {
  fail(error);
} catch (const Json::exception& error) {
  fail({400, fmt::format("the body is not what this route takes: {}", error.what())});
} catch (const std::exception& error) {
  spdlog::warn("cannot answer {}: {}", request.path, error.what());
  fail({503, error.what()});
}

std::optional<std::string> Call::text(const std::string& name) const {
  const auto found = request.parameters.find(name);
  return found == request.parameters.end() ? std::nullopt : std::optional(found->second);
}

std::optional<uint64_t> Call::number(const std::string& name, uint64_t most) const {
  const std::optional<std::string> given = text(name);
  return given ? std::optional(parse_whole(*given, name, most)) : std::nullopt;
}

bool Call::flag(const std::string& name, bool otherwise) const {
  const std::optional<std::string> given = text(name);
  return given ? parse_choice(*given, name, {"false", "true"}) : otherwise;
}

Json Call::body(const std::vector<std::string>& members) const {
  constexpr int kDeepest = 8;  // copying or printing a value recurses
  Json parsed = Json::parse(request.body, [](int depth, Json::parse_event_t, Json&) {
    if (depth > kDeepest) throw http::Error(400, "the body is nested too deeply.");
    return true;
  });
  check_members(parsed, members);
  return parsed;
}

uint64_t parse_whole(std::string_view text, std::string_view what, uint64_t most) {
  const std::optional<uint64_t> value = parse<uint64_t>(text);
  if (value && *value <= most) return *value;
  throw http::Error(
      400, fmt::format("{} has '{}', but needs a whole number from 0 to {}.", what, text, most));
}

double parse_real(std::string_view text, std::string_view what) {
  const std::optional<double> value = parse<double>(text);
  if (value && std::isfinite(*value)) return *value;
  throw http::Error(400, fmt::format("{} has '{}', but needs a finite number.", what, text));
}

size_t parse_choice(std::string_view text, std::string_view what,
                    const std::vector<std::string>& choices) {
  const auto found = std::ranges::find(choices, text);
  if (found != choices.end()) return found - choices.begin();
  throw http::Error(400, fmt::format("'{}' is not a known {}. Use one of: {}.", text, what,
                                     fmt::join(choices, ", ")));
}

void check_members(const Json& object, const std::vector<std::string>& members) {
  if (!object.is_object()) {
    throw http::Error(400, fmt::format("expected an object with {}.", fmt::join(members, ", ")));
  }
  for (const auto& member : object.items()) parse_choice(member.key(), "member", members);
}

uint32_t whole_member(const Json& object, const std::string& name, uint32_t least) {
  const Json value = object.value(name, Json());
  if (value.is_number_unsigned() && value >= least && value <= UINT32_MAX) return value;
  throw http::Error(400,
                    fmt::format("'{}' is {}, but must be a whole number from {} to {}.", name,
                                value.is_null() ? "missing" : value.dump(), least, UINT32_MAX));
}

}  // namespace quorra::api
