#include "platform/curl/transfer.h"

#include <curl/curl.h>

#include <utility>

#include "platform/base/errors.h"

namespace quorra::inline platform::curl {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMostBodyBytes = 1 << 30;

// An option that did not take might be the one that keeps strangers out.
void set(CURL* handle, CURLoption option, auto value) {
  QUORRA_CHECK(curl_easy_setopt(handle, option, value) == CURLE_OK);
}

void set_pem(CURL* handle, CURLoption option, std::string pem) {
  curl_blob blob = {pem.data(), pem.size(), CURL_BLOB_COPY};
  if (!pem.empty()) set(handle, option, &blob);
}

}  // namespace

void Transfer::initialise() {
  static const CURLcode kOutcome = curl_global_init(CURL_GLOBAL_DEFAULT);
  QUORRA_CHECK(kOutcome == CURLE_OK);
}

Transfer::Transfer(const Tls& tls)
    : handle_((initialise(), curl_easy_init())), problem_(CURL_ERROR_SIZE, '\0') {
  set(handle_, CURLOPT_PROTOCOLS_STR, "http,https");
  set(handle_, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(handle_, CURLOPT_PROXY, "");
  set(handle_, CURLOPT_NOSIGNAL, 1L);
  set(handle_, CURLOPT_QUICK_EXIT, 1L);  // giving up does not wait for a name lookup that hangs
  set(handle_, CURLOPT_DNS_CACHE_TIMEOUT, 0L);  // hosts move
  // An idle connection to a host that has vanished is noticed, and so is not reused.
  set(handle_, CURLOPT_TCP_KEEPALIVE, 1L);
  set(handle_, CURLOPT_TCP_KEEPIDLE, 30L);
  set(handle_, CURLOPT_TCP_KEEPINTVL, 3L);
  set(handle_, CURLOPT_ERRORBUFFER, problem_.data());
  set(handle_, CURLOPT_WRITEFUNCTION, on_body);
  set(handle_, CURLOPT_WRITEDATA, this);
  set(handle_, CURLOPT_NOPROGRESS, 0L);
  set(handle_, CURLOPT_XFERINFOFUNCTION, on_progress);
  set(handle_, CURLOPT_XFERINFODATA, this);
  set(handle_, CURLOPT_PREREQFUNCTION, on_sending);
  set(handle_, CURLOPT_PREREQDATA, this);

  set(handle_, CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  if (!tls.authority.empty()) {
    set(handle_, CURLOPT_CAINFO, nullptr);
    set(handle_, CURLOPT_CAPATH, nullptr);
  }
  set_pem(handle_, CURLOPT_CAINFO_BLOB, tls.authority);
  set_pem(handle_, CURLOPT_SSLCERT_BLOB, tls.certificate);
  set_pem(handle_, CURLOPT_SSLKEY_BLOB, tls.private_key);
}

Transfer::~Transfer() { curl_easy_cleanup(handle_); }

Response Transfer::perform(Request request, GiveUp give_up) {
  prepare(std::move(request));
  give_up_ = std::move(give_up);
  Response response = finish(curl_easy_perform(handle_));
  give_up_ = nullptr;
  return response;
}

void Transfer::prepare(Request request) {
  request_ = std::move(request);
  sent_ = false;
  last_heard_ = Clock::now();
  curl_slist* headers = curl_slist_append(nullptr, "Expect:");  // or a long body waits for leave
  for (const std::string& line : request_.headers) curl_slist_append(headers, line.c_str());
  headers_.reset(headers, curl_slist_free_all);
  set(handle_, CURLOPT_HTTPHEADER, headers);
  set(handle_, CURLOPT_URL, request_.url.c_str());
  set(handle_, CURLOPT_CONNECTTIMEOUT_MS, static_cast<long>(request_.connect_limit.count()));
  if (!request_.body) return set(handle_, CURLOPT_HTTPGET, 1L);
  set(handle_, CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request_.body->size()));
  set(handle_, CURLOPT_POSTFIELDS, request_.body->data());
}

Response Transfer::finish(int code) {
  std::string body = std::exchange(body_, {});
  if (code == CURLE_OK) {
    long status = 0;
    curl_easy_getinfo(handle_, CURLINFO_RESPONSE_CODE, &status);
    return {.status = static_cast<int>(status), .body = std::move(body)};
  }
  if (code == CURLE_ABORTED_BY_CALLBACK) return {.problem = "no answer came"};
  if (code == CURLE_WRITE_ERROR) return {.problem = "the answer is too long"};
  return {.problem = problem_[0] ? problem_.c_str() : curl_easy_strerror(CURLcode(code))};
}

size_t Transfer::on_body(char* data, size_t, size_t size, void* self) {
  Transfer& transfer = *static_cast<Transfer*>(self);
  curl_off_t promised = -1;
  curl_easy_getinfo(transfer.handle_, CURLINFO_CONTENT_LENGTH_DOWNLOAD_T, &promised);
  const size_t room = std::max<curl_off_t>(promised, transfer.body_.size() + size);
  if (room > kMostBodyBytes) return CURL_WRITEFUNC_ERROR;
  transfer.body_.reserve(room);
  transfer.body_.append(data, size);
  transfer.last_heard_ = Clock::now();
  return size;
}

int Transfer::on_progress(void* self, int64_t, int64_t, int64_t, int64_t) {
  const Transfer& transfer = *static_cast<Transfer*>(self);
  return transfer.give_up_ && transfer.give_up_(Clock::now() - transfer.last_heard_);
}

// libcurl sends a request again if a connection that it has reused closes without an answer. Only
// the caller knows whether that is harmless.
int Transfer::on_sending(void* self, char*, char*, int, int) {
  Transfer& transfer = *static_cast<Transfer*>(self);
  transfer.last_heard_ = Clock::now();
  return std::exchange(transfer.sent_, true) ? CURL_PREREQFUNC_ABORT : CURL_PREREQFUNC_OK;
}

}  // namespace quorra::inline platform::curl
