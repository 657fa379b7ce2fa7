// Usage: node agent.js URL TOKEN_FILE [TOOL ARGUMENTS]
// Lists the tools with the official MCP client, calls one if it is given, and prints the last result.
import {readFileSync} from 'node:fs';
import {Client} from '@modelcontextprotocol/sdk/client/index.js';
import {StreamableHTTPClientTransport} from '@modelcontextprotocol/sdk/client/streamableHttp.js';

const [url, tokenPath, name, encodedArguments] = process.argv.slice(2);
const headers = {Authorization: `Bearer ${readFileSync(tokenPath, 'utf8').trim()}`};
const client = new Client({name: 'agent', version: '1'});
await client.connect(new StreamableHTTPClientTransport(new URL(url), {requestInit: {headers}}));
const tools = await client.listTools();
console.log(JSON.stringify(name ? await client.callTool({name, arguments: JSON.parse(encodedArguments)}) : tools));
await client.close();
