// Whatever answers at etcd's address, its reply is either understood or refused.
#include <fmt/core.h>

#include "etcd/gateway_json.h"
#include "etcd/response_reader.h"
#include "harness.h"

namespace quorra {

void fuzz(ByteView input) {
  Decoder decoder(input);
  const auto kind = decoder.next<uint8_t>();
  std::string text(text_of(decoder.rest()));
  if (kind & 4) {
    ResponseReader reader;
    auto response = reader.feed(text.substr(0, text.size() / 2));
    if (!response) response = reader.feed(text.substr(text.size() / 2));
    if (!response) return;
    text = response->body;
  }
  const Json reply = parse_reply(text);
  if (kind % 4 == 0) transaction_result(reply, "p");
  if (kind % 4 == 1) lease_in(reply);
  if (kind % 4 == 2) was_renewed(reply);
  if (kind % 4 == 3) members_in(reply);
}

std::vector<Bytes> fuzz_seeds() {
  const std::string bodies[] = {
      R"({"header":{},"succeeded":true,"responses":[)"
      R"({"response_range":{"kvs":[{"key":"cGs=","value":"dg=="}]}}]})",
      R"({"ID":"7"})", R"({"result":{"TTL":"5"}})",
      R"({"members":[{"ID":"1","name":"a","peerURLs":["https://a:1"]}]})"};
  std::vector<Bytes> seeds;
  for (uint8_t kind = 0; const std::string& body : bodies) {
    const std::string plain = fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body);
    const std::string chunked =
        fmt::format("Transfer-Encoding: chunked\r\n\r\n{:x}\r\n{}\r\n0\r\n\r\n", body.size(), body);
    seeds.push_back(joined({encode<uint8_t>(kind + 4), bytes_of("HTTP/1.1 200 OK\r\n"),
                            bytes_of(kind % 2 ? plain : chunked)}));
    seeds.push_back(joined({encode(kind++), bytes_of(body)}));
  }
  return seeds;
}

}  // namespace quorra
