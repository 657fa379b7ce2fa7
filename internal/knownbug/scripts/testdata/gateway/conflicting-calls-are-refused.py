#!/usr/bin/env python3
"""W3, W4: 8 different deletions arrive concurrently, and each outdates the evidence of the others. A call that waits for a
conflicting change must be `forwarded` or `pending`. `refused` is final for call.py, and tells a model to stop.

CONTROL=1 sends the calls one after another.
"""
from gateway_harness import *

CALL_COUNT, SOURCE_PORT = 8, 7701
SOURCE = f'[[http]]\nkinds = ["backup", "hold-status"]\nmethod = "POST"\nurl = "http://127.0.0.1:{SOURCE_PORT}/"\ndepends_on = ["bucket/orders/*"]\n'


class Source(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        query = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        record = {"resource": query["resource"], "holds": []}
        if query["kind"] == "backup":
            record = {"resource": query["resource"], "status": "verified", "snapshot_at": query["content"]["created_before"], "location": "bucket/backups"}
        body = json.dumps(record).encode()
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def log_message(self, *_):
        pass


def send_call(number):
    return call_gateway(f"/expire/orders/{2010 + number}", {"before": "2020-01-01T00:00:00Z", "reason": "retention"}, key="run-1")


def run(deployment):
    upstream = Upstream()
    Call(http.server.ThreadingHTTPServer(("127.0.0.1", SOURCE_PORT), Source).serve_forever)
    deployment.start_validators()
    deployment.start_attestor(SOURCE + format_standing_approval())
    deployment.start_gateway()
    if IS_CONTROL:
        responses = [time.sleep(0.3) or send_call(number) for number in range(CALL_COUNT)]
    else:
        responses = [call.get_value() for call in [Call(send_call, number) for number in range(CALL_COUNT)]]
    require(upstream.requests, f"no call was forwarded: {responses[0]}")
    refusals = [response for response in responses if response.status == "refused"]
    return bool(refusals), (f"{CALL_COUNT} approved calls got {sorted(response.status for response in responses)}, and the log has "
                            f"{deployment.list_outcomes().count('refused')} refusals: {refusals[:1]}")


run_scenario(run)
