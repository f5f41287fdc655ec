#pragma once

#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>
#include <string>

#include "base/bytes.h"
#include "env/loop.h"

namespace quorra::http {

struct Request {
  std::string method;
  std::string path;   // decoded
  std::string query;  // as it was sent, without the "?"
  std::map<std::string, std::string> parameters;
  std::string bearer;    // from the Authorization header
  bool relayed = false;  // another server has passed it on
  std::string body;
};

// Where to pass a request on to.
struct Upstream {
  std::string url;
  std::string bearer;
  Duration patience{};  // for the first byte of its answer
};

// The body is `text`, and then `bulk`.
struct Response {
  int status = 200;
  std::string content_type = "application/json";
  std::string text;
  std::shared_ptr<const Buffer> bulk;  // held until it is sent, and never copied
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
};

// Never throws: bytes that are not UTF-8, as in a solver's last words, are replaced.
std::string json_text(const nlohmann::json& value);
Response json_response(const nlohmann::json& value);

// Sets the request's path, query and parameters. Throws Error.
void parse_target(std::string_view target, Request& request);

}  // namespace quorra::http
