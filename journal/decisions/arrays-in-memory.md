# Who reads an array in memory

The Python client had a small CF reader of its own, which misread what it did not know (B282, B283, B411). It must also work without Java.

| option | verdict |
|---|---|
| Always write a file for the command | One reader, but a notebook without Java could store nothing. |
| Run the reader on the node | One reader, and no Java at the client. But a node would parse users' files outside its memory plan, where one bad header could end everyone's work. It needs a process of its own with a bounded heap, and was not tried. |
| Copy the reader's rules into Python | Two copies of several thousand lines, which would drift apart. |
| Stream plain data, and give the rest to the command | Chosen. The client only notices a convention, and never carries it out. Without the command, such data is refused. |

So the second reader is not gone. It still reads plain data, and does not raise the reader's doubts about leftovers, rival times or amounts that grow.
A convention that `conventions.py` fails to notice is stored as xarray shows it. Running the reader beside the node would close both gaps.
