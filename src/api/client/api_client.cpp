#include "api/client/api_client.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "api/client/decoding.h"
#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/http/message.h"
#include "platform/http/text.h"
#include "study/timeouts.h"

namespace quorra::api {
namespace {

using namespace std::chrono_literals;

// A coordinator says who leads at once, so one that does not is frozen or cut off.
constexpr auto kGreetingTimeout = 2s;
// While an answer is this late, the other coordinators are asked whether they have taken over.
constexpr auto kLookoutPeriod = 900ms;
constexpr auto kTimeoutInAHurry = 2s;

bool gathers_from_ranks(std::string_view target) {
  return target.starts_with("/v1/maps") || target.starts_with("/v1/accuracy");
}

std::string over_tls(std::string_view url) {
  return fmt::format("https://{}", url.substr(url.rfind('/') + 1));
}

std::string with_bookmark(const std::string& target, const std::string& bookmark) {
  if (bookmark.empty()) return target;
  return fmt::format("{}{}bookmark={}", target, target.find('?') == target.npos ? '?' : '&',
                     bookmark);
}

nlohmann::json decoded(const std::string& target, const std::string& body) try {
  return read_answer(target, body);
} catch (const CorruptData& fault) {
  throw ApiError::bad_answer(target, fault.what());
}

}  // namespace

ApiError ApiError::bad_answer(std::string_view target, std::string_view fault) {
  return {kBadAnswer,
          fmt::format("the answer to {} was ignored, because {}. Check that every host has the "
                      "same version of Quorra",
                      http::cut(target, '?').first, fault)};
}

ApiClient::ApiClient(ApiAccess access, std::chrono::milliseconds timeout,
                     std::function<bool()> hurry)
    : access_(std::move(access)),
      timeout_(timeout),
      hurry_(std::move(hurry)),
      transfer_({.authority = access_.authority}),
      lookout_({.authority = access_.authority}) {
  QUORRA_CHECK(!access_.authority.empty());
}

nlohmann::json ApiClient::get(const std::string& target) {
  return read(target, call(target, nullptr));
}

nlohmann::json ApiClient::post(const std::string& target, const nlohmann::json& body) {
  return read(target, call(target, &body));
}

std::string ApiClient::get_bytes(const std::string& target) { return call(target, nullptr); }

nlohmann::json ApiClient::read(const std::string& target, const std::string& body) {
  nlohmann::json answer = decoded(target, body);
  note_bookmark(answer.value("bookmark", ""));
  return answer;
}

std::string ApiClient::call(const std::string& target, const nlohmann::json* body) {
  call_began_ = Clock::now();
  Clock::time_point deadline = call_began_ + timeout_;
  for (std::chrono::milliseconds pause = 20ms;; pause = std::min(2 * pause, 500ms)) {
    const bool fresh = !leads_;
    const Clock::time_point asked = Clock::now();
    try {
      if (!leads_) find_leader();
      Clock::time_point looked = Clock::now();
      return ask(transfer_, url_, with_bookmark(target, bookmark_), body,
                 [&](Clock::duration silence) {
                   if (silence >= study::kAnswerTimeout) return true;
                   if (std::min(silence, Clock::now() - looked) < kLookoutPeriod) return false;
                   const bool replaced = has_new_leader();
                   looked = Clock::now();
                   return replaced;
                 });
    } catch (const ApiError& error) {
      if (!error.temporary()) throw;
      // Either it has frozen, which greeting it will show, or asking again joins its work.
      if (leads_ && error.status == 0 && gathers_from_ranks(target) &&
          Clock::now() - asked >= study::kAnswerTimeout) {
        deadline = Clock::now() + timeout_;
      }
      if (error.status == 503 && !missed_leader_.empty()) complain();
      leads_ = false;
      if (out_of_time()) throw;
      if (!fresh && error.status == 0) continue;  // the leader that we knew has gone
      if (Clock::now() + pause > deadline) throw;
    }
    std::this_thread::sleep_for(pause);
  }
}

std::string ApiClient::ask(curl::Transfer& transfer, const std::string& url,
                           const std::string& target, const nlohmann::json* body,
                           const curl::Transfer::GiveUp& give_up) {
  curl::Request request = {.url = over_tls(url) + target,
                           .headers = {"Authorization: Bearer " + access_.secret,
                                       fmt::format("{}: {}", http::kUrlHeader, url)},
                           .connect_limit = kGreetingTimeout};
  if (body) {
    const bool is_raw = body->is_binary();
    request.body = is_raw ? std::string(text_of(std::as_bytes(std::span(body->get_binary()))))
                          : http::json_text(*body);
    // A standby would wait for a frozen leader for longer than it takes us to find the next.
    request.headers.insert(request.headers.end(), {is_raw ? "Content-Type: application/octet-stream"
                                                          : "Content-Type: application/json",
                                                   "Max-Forwards: 0"});
  }
  curl::Response response = transfer.perform(std::move(request), [&](Clock::duration silence) {
    return out_of_time() || give_up(silence);
  });
  if (response.status == 0) {
    throw ApiError(0, fmt::format("no coordinator answered at {} ({})", url, response.problem));
  }
  if (response.status == 200) return std::move(response.body);
  const std::string message = read_error(response.body);
  throw ApiError(response.status == http::kMisdirected ? 0 : response.status,
                 message.empty() ? fmt::format("{} answered {}", url, response.status) : message);
}

bool ApiClient::out_of_time() const {
  return hurry_ && Clock::now() - call_began_ >= kTimeoutInAHurry && hurry_();
}

nlohmann::json ApiClient::greet(curl::Transfer& transfer, const std::string& url,
                                const std::string& query) {
  static const std::string kGreeting = "/v1/leader";
  const auto frozen = [](Clock::duration silence) { return silence >= kGreetingTimeout; };
  return decoded(kGreeting, ask(transfer, url, kGreeting + query, nullptr, frozen));
}

// This runs inside libcurl, through which nothing may be thrown.
bool ApiClient::has_new_leader() try {
  return std::ranges::any_of(access_.urls(), [this](const std::string& url) {
    try {
      return !(leads_ && url == url_) && greet(lookout_, url)["leading"] == true;
    } catch (const ApiError&) {
      return false;
    }
  });
} catch (const std::exception&) {
  return false;
}

// Settles for a standby if nobody leads, since that can at least say why.
void ApiClient::find_leader() {
  std::vector<std::string> urls = access_.urls();
  std::ranges::stable_partition(urls, [this](const std::string& url) { return url != url_; });
  std::string trouble = "no coordinator of this study is running";
  bool answered = false;
  nlohmann::json named;
  std::vector<std::string> silent;
  for (size_t next = 0, listed = urls.size(); next < urls.size(); ++next) {
    const std::string url = urls[next];
    try {
      nlohmann::json opinion = greet(transfer_, url);
      leads_ = opinion["leading"];
      named = opinion["leader"];
      url_ = url;
      answered = true;
      if (leads_) break;
      // A leader is struck off the list when its supervisor falls silent, and may lead on.
      if (next < listed && named.is_string() && named != "" &&
          !std::ranges::count(urls, named.get<std::string>()))
        urls.push_back(named);
    } catch (const ApiError& error) {
      trouble = error.what();
      silent.push_back(url);
    }
  }
  const auto leader = std::ranges::find_if(silent, [&](const auto& url) { return named == url; });
  const std::string missed = leads_ || leader == silent.end() ? "" : *leader;
  if (std::exchange(missed_leader_, missed) != missed) turned_away_since_.reset();
  if (!answered) throw ApiError(0, trouble);
  if (leads_) access_.note_leader(url_);
}

// Solvers and ranks call the leader on another port, and may have no trouble. A standby cannot
// judge by its own failures either, for the fault could be its own.
void ApiClient::complain() try {
  if (!turned_away_since_) turned_away_since_ = Clock::now();
  if (Clock::now() - *turned_away_since_ < study::kGrievanceToDepose) return;
  greet(transfer_, url_, "?unreachable=" + http::percent_encoded(missed_leader_));
} catch (const ApiError&) {
  return;  // the call's own error says more
}

}  // namespace quorra::api
