#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>
#include <string>

#include "platform/base/bytes.h"
#include "platform/env/loop.h"

namespace quorra::inline platform::http {

// In a request: the URL that the client dialled. A server that has another refuses the request. Or
// else whoever has taken a dead server's port could pass the bytes on, as slowly as they like.
constexpr char kUrlHeader[] = "Quorra-Url";
constexpr int kMisdirected = 421;

struct Request {
  std::string method;
  std::string path;   // decoded
  std::string query;  // as it was sent, without the "?"
  std::map<std::string, std::string> parameters;
  std::string bearer;          // from the Authorization header
  std::string dialled;         // from kUrlHeader, or empty
  bool encrypted = false;      // it came over TLS
  bool relayed = false;        // another server has passed it on
  bool may_relay = true;       // false with "Max-Forwards: 0"
  bool from_guest = false;     // set on admission, if it may be turned away when many are waiting
  std::string answer_headers;  // set on admission: whole lines, for whatever answers it
  std::string body;            // empty for a GET, whatever was sent
};

// Where to pass a request on to. That is always over TLS, to a server with the same authority.
struct Upstream {
  std::string url;
  std::string bearer;     // our own credential: the caller's is never passed on
  Duration timeout{};     // for the first byte of its answer
  std::string parameter;  // NAME=VALUE, to add to the request's
  Task on_unreachable;    // called on the server's thread, if no connection can be opened
};

// The body is `text`, and then `payload`.
struct Response {
  int status = 200;
  std::string content_type = "application/json";
  std::string text;
  std::shared_ptr<const Buffer> payload;  // held until it is sent, and never copied
  // If it has a url, that server answers instead, and this response is sent only if it does not.
  Upstream upstream;
};

// May be called from any thread, at any time. Only the first call counts.
using Reply = std::function<void(Response)>;

// An answer other than 200. The message is for the user.
class Error : public std::runtime_error {
 public:
  Error(int status, const std::string& message) : std::runtime_error(message), status(status) {}
  Response response() const;

  int status;
  std::map<std::string, std::string> details;  // more members for the body
  bool is_plain = false;  // the body is just the message, for someone who has opened a link
};

// Never throws: bytes that are not UTF-8, as in a solver's last words, are replaced.
std::string json_text(const nlohmann::json& value);
Response json_response(const nlohmann::json& value);

// For a path, or a parameter's value.
std::string percent_encoded(std::string_view text);
// Sets the request's path, query and parameters. Throws Error.
void parse_target(std::string_view target, Request& request);

}  // namespace quorra::inline platform::http
