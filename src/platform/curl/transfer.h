// HTTP requests, made by libcurl. No proxy is used, and no redirect is followed.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

struct curl_slist;

namespace quorra::inline platform::curl {

// Whom a client trusts, and how it proves itself. Each is PEM text, or empty.
struct Tls {
  std::string authority;  // if given, the system's authorities are not trusted
  std::string certificate;
  std::string private_key;
};

struct Request {
  std::string url;
  std::vector<std::string> headers;                                   // "Name: value"
  std::optional<std::string> body;                                    // for a POST
  std::chrono::milliseconds connect_limit = std::chrono::minutes(1);  // includes the TLS handshake
};

struct Response {
  int status = 0;       // 0 unless the whole of a response came
  std::string problem;  // why not
  std::string body;
};

// One request at a time, each of which is sent once at most. Not thread-safe.
class Transfer {
 public:
  explicit Transfer(const Tls& tls);
  Transfer(const Transfer&) = delete;
  ~Transfer();

  // Blocks, and keeps the connection for the next request. At least once a second, `give_up` is
  // told how long it has been since the request began, was sent, or last got some of its answer.
  using GiveUp = std::function<bool(std::chrono::steady_clock::duration silence)>;
  Response perform(Request request, GiveUp give_up);

 private:
  friend class Client;

  static void initialise();
  void prepare(Request request);
  Response finish(int code);

  static size_t on_body(char* data, size_t, size_t size, void* self);
  static int on_progress(void* self, int64_t, int64_t, int64_t, int64_t);
  static int on_sending(void* self, char*, char*, int, int);

  void* const handle_;
  Request request_;
  std::shared_ptr<curl_slist> headers_;
  GiveUp give_up_;
  bool sent_ = false;
  std::string body_;
  std::chrono::steady_clock::time_point last_heard_;
  std::string problem_;
};

}  // namespace quorra::inline platform::curl
