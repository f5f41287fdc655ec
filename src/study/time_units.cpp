#include "study/time_units.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <regex>
#include <vector>

#include "platform/base/errors.h"

namespace quorra::study {
namespace {

struct Unit {
  std::string symbol;
  double seconds;
  std::vector<std::string> names;  // each may take an s; the last is CF's
};

const std::vector<Unit>& known_units() {
  constexpr double kDay = 86'400, kYear = 365.242198781 * kDay;  // as in UDUNITS
  static const std::vector<Unit> kUnits = {{"ns", 1e-9, {"nsec", "nanosecond"}},
                                           {"us", 1e-6, {"µs", "μs", "usec", "microsecond"}},
                                           {"ms", 1e-3, {"msec", "millisecond"}},
                                           {"s", 1, {"sec", "second"}},
                                           {"min", 60, {"min", "minute"}},
                                           {"h", 3600, {"hr", "hour"}},
                                           {"d", kDay, {"day"}},
                                           {"week", 7 * kDay, {"wk", "week"}},
                                           {"month", kYear / 12, {"month"}},
                                           {"yr", kYear, {"a", "y", "yr", "year"}}};
  return kUnits;
}

// Whether CF's readers can add it to a date.
bool goes_with_a_date(const Unit& unit) { return unit.seconds >= 1e-6 && unit.seconds <= 86'400; }

// See TimeUnits::since. The year must come first, and have four digits.
std::string standard_date(const std::string& text) {
  using namespace std::chrono;
  static const std::regex kDate(
      R"((\d{4})(?:[-/.](\d\d?)(?:[-/.](\d\d?))?|(\d\d)(\d\d))?)"
      R"((?:(?:T|_| +)(?:(\d\d?)(?::(\d\d?)(?::(\d\d?))?)?|(\d\d)(\d\d)(\d\d)?)(\.\d+)?)?)"
      R"(( *(?:Z|UTC|GMT))?(?: *([-+])(\d\d?)(?::?(\d\d))?)?)",
      std::regex::icase);
  enum Part : uint8_t { kYear = 1, kMonth, kDay, kHour = 6, kMinute, kSecond, kFraction = 12 };
  enum Zone : uint8_t { kUtc = 13, kSign, kZoneHours, kZoneMinutes };
  std::smatch parts;
  static const std::regex kUnsignedUtc(R"((:[\d.]+) +00?(?::?00)?$)");
  const std::string with_zone = std::regex_replace(text, kUnsignedUtc, "$1 UTC");
  if (!std::regex_match(with_zone, parts, kDate)) return "";
  const auto number = [&](int part, int usual = 0) {
    return parts[part].matched ? std::stoi(parts[part]) : usual;
  };
  // Each may be written with separators, or else without.
  const year_month_day date(year(number(kYear)), month(number(kMonth, number(kMonth + 2, 1))),
                            day(number(kDay, number(kDay + 2, 1))));
  const int hour = number(kHour, number(kHour + 3)), minute = number(kMinute, number(kMinute + 3)),
            second = number(kSecond, number(kSecond + 3));
  const auto has = [&](int part, int other) { return parts[part].matched || parts[other].matched; };
  const bool has_clock = has(kHour, kHour + 3);
  if (!date.ok() || number(kYear) == 0 || minute > 59 || second > 59 ||
      hour > 23 + (minute + second == 0) || number(kZoneHours) > 14 || number(kZoneMinutes) > 59 ||
      (has_clock && !has(kDay, kDay + 2)) || (parts[kSign].matched && !has_clock) ||
      (parts[kFraction].matched && !has(kSecond, kSecond + 3)))
    return "";
  const minutes ahead(60 * number(kZoneHours) + number(kZoneMinutes));
  const sys_seconds moment = sys_days(date) + hours(hour) + minutes(minute) + seconds(second) +
                             (parts[kSign] == "-" ? ahead : -ahead);
  const year_month_day utc(floor<days>(moment));
  const hh_mm_ss clock(moment - floor<days>(moment));
  const std::string ymd =
      fmt::format("{:04}-{:02}-{:02}", int(utc.year()), unsigned(utc.month()), unsigned(utc.day()));
  if (clock.to_duration() == 0s && !parts[kFraction].matched && !has(kUtc, kSign)) return ymd;
  return fmt::format("{} {:02}:{:02}:{:02}{}{}", ymd, clock.hours().count(),
                     clock.minutes().count(), clock.seconds().count(), parts.str(kFraction),
                     has(kUtc, kSign) ? " UTC" : "");
}

// Of a standard_date(), since 1970; or 0 if it is empty.
double seconds_at(const std::string& date) {
  using namespace std::chrono;
  if (date.empty()) return 0;
  const auto number = [&](size_t at) { return at < date.size() ? std::atoi(&date[at]) : 0; };
  const sys_days midnight = year(number(0)) / number(5) / number(8);
  double second = 0;
  if (date.size() > 17) std::from_chars(&date[17], date.data() + date.size(), second);
  return (midnight + hours(number(11)) + minutes(number(14))).time_since_epoch() / 1s + second;
}

}  // namespace

TimeUnits::TimeUnits(const std::string& text) : plain(text), standard(text) {
  constexpr size_t kLongest = 500;  // std::regex takes stack for every letter
  if (text.size() > kLongest) {
    throw UserError(fmt::format("the units \"{:.30}...\" have over {} letters.\n  Shorten them.",
                                text, kLongest));
  }
  static const std::regex kOrigin(R"(\s(since|after|from)\s+)", std::regex::icase);
  static const std::regex kLikeADate(  // unlike "the 1953 breach"
      R"(^-?\d|\d\D+\d|^(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W*\d{4}$)",
      std::regex::icase);
  std::string origin;
  if (std::smatch word; std::regex_search(text, word, kOrigin)) {
    plain = word.prefix();
    origin = word.suffix();
    origin.erase(origin.find_last_not_of(' ') + 1);
    since = standard_date(origin);
    if (since.empty() && std::regex_search(origin, kLikeADate)) unclear_date = origin;
    standard = plain + " after " + (since.empty() ? origin : since);
  }
  std::string word = plain;
  for (char& letter : word)
    letter = letter >= 'A' && letter <= 'Z' ? char(letter - 'A' + 'a') : letter;
  std::erase(word, ' ');
  for (const Unit& unit : known_units()) {
    const auto spells_it = [&](const std::string& name) {
      return word == name || (name.size() > 1 && word == name + "s");
    };
    if (word != unit.symbol && std::ranges::none_of(unit.names, spells_it)) continue;
    plain = unit.symbol;
    seconds = unit.seconds;
    if (!since.empty() && goes_with_a_date(unit)) standard = unit.names.back() + "s since " + since;
  }
}

std::optional<double> convert_time(double time, const std::string& from, const std::string& to) {
  if (from == to) return time;
  const TimeUnits old(from), wanted(to);
  if (!old.seconds || !wanted.seconds || old.since.empty() != wanted.since.empty())
    return std::nullopt;
  const double offset = seconds_at(old.since) - seconds_at(wanted.since);
  return (time * *old.seconds + offset) / *wanted.seconds;
}

}  // namespace quorra::study
